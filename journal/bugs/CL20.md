# CL20: a sixth tab stopped all tabs

- **Found by:** an independent test of the clients, by a model.
- **Symptom:** Every request waited under "Driftpost is not answering", while the daemon was healthy.
- **Cause:** Each tab held an event stream, and a browser opens only 6 connections to one origin.
- **Fix:** The tab that holds a Web Lock reads the stream, and passes events and breaks to the others on a `BroadcastChannel`. Closing the stream in hidden tabs was rejected: six visible windows would still hang.
- **Cost:** None. A browser without Web Locks (before Chrome 69, Firefox 96 or Safari 15.4) keeps a stream per tab, and its limit.
- **Test:** `DraftTest.eighthTabSendsAndUpdatesAlsoAfterTheFirstHasClosed`
