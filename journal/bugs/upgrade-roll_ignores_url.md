# `upgrade roll --url` restarted the local cluster

Found by an independent test, before this round's fixes. `tests/bugs/upgrade/bug_roll_ignores_url.py` shows it.

**How it showed.** Without `--exec`, the URL got no request, and the cluster in the folder was restarted.

**Cause.** That branch never looked at the connection's flags.

**Fix.** A URL that is not one of the folder's nodes must answer as the same cluster, or the roll is refused. Comparing the text alone would
refuse `localhost` and proxies in `WINDLASS_URL`.

**Cost.** Store processes of the folder that are down are started before the refusal, since the check needs a node to ask.

**Tests.** The script, with and without `--control`.
