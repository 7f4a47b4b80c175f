# The browser kept the token and answers after signing out

Found by independent test of the console in Chromium, before this round's fixes (N1).

**How it showed.** After opening the link that `up` prints and signing out, the profile's history held the link with the token, and its disk cache held answers of the API.

**Cause.** The link had the token in its fragment. `history.replaceState` takes that out of the address bar, but the visit has been recorded by then, and a page cannot
delete it. The API's answers had no `Cache-Control`.

**Fix.** `up` asks the first node for a random code and prints that. The node exchanges it for the token once (`server/src/routes/links.rs`), so what the history keeps is worthless.
Every answer with a body says `Cache-Control: no-store`, but for the console's own files.

**Cost.** The printed link signs in once, and not after its node has restarted. The page then asks for the token, which `up` prints too. A link with `#token=` that somebody writes
still signs in, and still stays in the history.

**Tests.** "the link that `up` prints signs in once, and leaves no token or answer on the disk" in `tests/console/console.test.js` searches every file of a real profile.
