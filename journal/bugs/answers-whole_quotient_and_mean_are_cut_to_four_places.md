# A quotient of whole decimals, and a mean, were cut to four more places

Script: `tests/bugs/answers/bug_whole_quotient_and_mean_are_cut_to_four_places.py`. Found by the author of an earlier fix, as its sibling.

**How it showed.** 2 over 3 was 0.6666, and a sum of small quotients was 0.

**Cause.** Arrow's rule. Decimals without places were passed over, since some stand for integers.

**Fix.** Those that come from a cast in the query get ten places, and so does a mean. Such a dividend is widened, so a quotient of means does not overflow.

**What remains.** A dividend of over 28 whole digits, and a mean of values of over 18, keep four more places. More could overflow where 0.8.0 answered.
