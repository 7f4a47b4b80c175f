// Numbers for people.

const NOTHING = '–';
const compact = new Intl.NumberFormat('en', { notation: 'compact', maximumSignificantDigits: 3 });
const precise = new Intl.NumberFormat('en', { maximumSignificantDigits: 7 });
const orNothing = (format) => (value) => (Number.isFinite(value) ? format(value) : NOTHING);

export const count = orNothing((value) => compact.format(value));
export const number = orNothing((value) => precise.format(value));
export const plural = (amount, noun) => `${amount.toLocaleString('en')} ${noun}${amount === 1 ? '' : 's'}`;
export const millis = orNothing((ms) => (ms < 1000 ? `${+ms.toPrecision(ms < 100 ? 2 : 3)} ms` : `${+(ms / 1000).toPrecision(2)} s`));
export const bytes = orNothing((size) => {
  const power = Math.min(3, Math.floor(Math.log2(Math.max(size, 1)) / 10));
  return `${(size / 1024 ** power).toFixed(power === 3 ? 1 : 0)} ${['B', 'KiB', 'MiB', 'GiB'][power]}`;
});
/** With as many digits as tell it from a value that is `step` away. */
export const apart = (value, step) => {
  const digits = Math.ceil(Math.log10(Math.max(Math.abs(value) / step, 1))) + 1;
  const notation = Math.abs(value) >= 1e15 || (value && Math.abs(value) < 1e-6) ? 'scientific' : 'standard';
  return value.toLocaleString('en', { notation, maximumSignificantDigits: Math.min(digits, 17) });
};

export const duration = orNothing((seconds) => {
  const [size, unit] = [[86400, 'd'], [3600, 'h'], [60, 'min']].find(([size]) => seconds >= 2 * size) ?? [1, 's'];
  return `${Math.max(0, Math.floor(seconds / size))} ${unit}`;
});
