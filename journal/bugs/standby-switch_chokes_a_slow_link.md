# A switch choked a slow link

- **Found by** an independent tester, a model.
- **How it showed:** the lag rose from 1 s to 70 s, and the switch was refused. So it is on 0.8.0.
- **Cause:** the copies of the feeds' rows ran on after the switch had stopped waiting for them. And a round that was dropped just after it named its cut failed all the switch's later
  rounds, with "another cut was named first", since none of those showed that cut.
- **Fix:** reels go in steps, which grow while they are quick, and the switch waits for the last that it begins. Every round first shows a cut that is named.
- **Cost:** the lag still rises by the time that the link takes for one reel, of up to 8 MiB.
- **Test:** `tests/bugs/standby/bug_switch_chokes_a_slow_link.py`.
