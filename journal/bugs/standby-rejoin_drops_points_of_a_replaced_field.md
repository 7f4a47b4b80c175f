# A rejoin dropped the points of a replaced field

- **Found by** an independent tester of the fixes, a model.
- **How it showed:** both sites dropped a field and gave its name to another, whose stranded points vanished. So it is on 0.8.0.
- **Cause:** the primary's drop went by the name.
- **Fix:** the repeated rename brings back the points that had the name by it.
- **Cost:** none.
- **Test:** `tests/bugs/standby/bug_rejoin_drops_points_of_a_replaced_field.py`.
