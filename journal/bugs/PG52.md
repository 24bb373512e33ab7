# PG52: a closed route vanished, and a road that does not exist was blamed

- **Found by:** an independent test of the pages, by a model.
- **Symptom:** After `High Camp (2)` became `(0)`, the map and the forecast showed another road to that village, and advised a courier on it.
- **Cause:** The planner joined the network's parts by the shortest edge that was *not* closed, and the pages drew only the planner's edges.
- **Fix:** It prefers the closed route, so a closure also leaves the zones adjoining as before. The pages draw and list every closed route, and the forecast calls it closed. An added edge is called a gap.
- **Cost:** Messages for a cut-off village head for the closed road, even if people take an unlisted footpath; list it.
- **Test:** `ZonePageTest.closedRouteIsShownInPlaceOfAShorterGapAndBesideAnOpenDetour`, `NetworkForecastCommandTest.closedRouteIsBlamedAndNoRoadThatIsNotListed`
