// The JavaScript client, run by test_libraries.py.
const assert = require("node:assert/strict");
const { InfluxDBClient, Point } = require("@influxdata/influxdb3-client");

const START_MS = Date.parse("2025-03-01T00:00:00Z");
// Enough for the client to switch to gzip and chunks.
const POINTS = 2000;

async function rows(client, sql, params) {
  const all = [];
  for await (const row of client.query(sql, undefined, { params })) all.push({ ...row });
  return all;
}

async function main() {
  const { URLS, TOKEN: token, DATABASE: database } = process.env;
  const [writer, reader] = URLS.split(",").map((host) => new InfluxDBClient({ host, token, database }));
  const point = (n) =>
    Point.measurement("t")
      .setTag("id", `d${n % 2}`)
      .setFloatField("kw", n / 2)
      .setIntegerField("n", n)
      .setBooleanField("ok", true)
      .setStringField("note", 'a "b"')
      .setTimestamp(new Date(START_MS + n));
  await writer.write(Array.from({ length: POINTS }, (_, n) => point(n)));

  const latest = "SELECT * FROM t WHERE id = $id AND kw < $below ORDER BY time DESC LIMIT 1";
  const [row] = await rows(reader, latest, { id: "d1", below: 4 });
  assert.deepEqual(
    { ...row, n: Number(row.n) },
    { id: "d1", kw: 3.5, n: 7, note: 'a "b"', ok: true, time: START_MS + 7 },
  );
  assert.equal((await rows(reader, "SELECT n FROM t")).length, POINTS);

  for await (const values of reader.queryPoints("SELECT * FROM t ORDER BY time LIMIT 1")) {
    assert.equal(values.getTag("id"), "d0");
    assert.equal(values.getFloatField("kw"), 0);
  }
  await assert.rejects(rows(reader, "SELECT nothing FROM t"), /column 'nothing' not found/);
  assert.ok(await reader.getServerVersion());
  await Promise.all([writer.close(), reader.close()]);
}

main().catch((error) => {
  console.error(error);
  process.exit(1);
});
