# Alert for expiring certificate never fires

Found by an independent tester of 0.9.0.

**How it showed.** The shipped alert WindlassCertificateExpires fails in Prometheus, in place of firing, as soon as a node's certificate is about to expire.

**Cause.** docs/alerts.yml, and `follow` in src/serve/mod.rs, which tells the certificates apart by the metric's name and not by a label. tests/cluster/http.rs checks only that the rules' names exist.

**Fix.** The rule takes the least of an instance's series. The script held with `promtool` 2.42.

**Cost.** The alert does not say which of a node's two certificates it is.

**Test.** `tests/bugs/manual/bug_alert_for_expiring_certificate_never_fires.py`.
