# The chat page

**Problem.** The first page reloaded 2,000 messages and all contacts after each change, listed 200 contacts, kept drafts and read marks in the browser, and sent a
draft twice after a hang. It also has to run in the WebView of a phone that has never been updated.

## Decisions

| Question | Options | Chosen, and why |
|---|---|---|
| Framework | A library with a build step; plain modules | Plain ES2018 modules. The build needs no Node.js, and Android 9's factory WebView (66) has all that they use. That was checked with eslint-plugin-compat, not by running that version |
| Contact list | Pages and search in the node; all summaries in the page | All in the page, then only the changed ones. Search needs no request, and only about 30 rows exist |
| History | Grow while scrolling; merge pages into a window; reload the window | Reload the items around the first visible one, for scrolling and for changes alike. Deletions, gaps and late arrivals then need no merge logic. Unchanged items keep their elements |
| A hung node | Time out and retry; wait | Wait, and show a banner after 2.5 s. Both transports are local, so a request ends when the node answers or dies. An abandoned request would still run later, out of order |
| Duplicate sends | A key for each attempt; a key stored with the draft | Stored with the draft in the node, so a reload repeats it |
| Unsaved drafts in an outage | Session storage; memory | Memory, and a warning before leaving. Browsers write session storage to disk, outside the store's encryption |
| Dates | `Intl`; the locale files | The locale files. Chromium 156 has no Nepali dates or digits, and silently falls back to English |

## Speed

```sh
mvn -Dquick -pl cli -am test -Dtest.compiler.level=4 -Dtest=ChatPageBenchmark
```

Headless Chromium at 360 x 640 with its CPU slowed 4 times, over HTTP, on an AMD EPYC with 32 cores at a load average of about 30. All messages are in one conversation.
Times are in milliseconds, the median of 7 or the percentiles of 300 frames, from one run. Nothing was measured on a phone or over the app's bridge.

| Operation | 40 contacts, 2,000 messages | 4,000 contacts, 100,000 messages |
|---|---|---|
| Load the list | 671 | 645 |
| Search | 29 | 76 |
| Open the conversation | 185 | 153 |
| Send, until shown | 192 | 304 |
| Frame while scrolling the list: median, p95, maximum | 17, 17, 33 | 17, 33, 33 |
| Frame while scrolling the history, the worse direction | 17, 50, 150 | 17, 33, 117 |
| Elements in the page | 461 | 461 |

The first version loaded 80 items on each side of the viewport. On the large phone, opening took 294 ms and the longest frame 217 ms, at a load average of 38. Three
screens' worth (35 items here) gave the figures above. The longest frames are presumably those that add a page of items.
