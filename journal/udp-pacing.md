# UDP pacing

**Problem.** A token bucket held each encounter to 8 Mbit/s, and a full socket buffer dropped frames. The link's window of 32 frames
already bounds a burst to 38 KB, so the bucket is gone, and a frame that finds the buffer full waits.

Share of a shared channel that a 4 MB stream fills (`UdpBenchmark`, three runs after a warm-up; headers allow 96%):

| Mbit/s, round trip | Acknowledgment at the end of a burst | Also every 8th segment |
|---|---|---|
| 8, 2 ms | 95.4-95.7% | 95.2-95.4% |
| 20, 2 ms | 95.5% | 95.3-95.4% |
| 50, 2 ms | 95.0-95.1% | 94.6-94.9% |
| 20, 2 ms, 1% loss | 88.9-89.0% | 87.1-90.8% |
| 20, 10 ms | 81.0-81.3% | 93.6-94.6% |
| 50, 10 ms | 43.5-43.8% | 49.4-49.5% |

The last row is limited by the window. The first channel model had one queue for both directions, so acknowledgments waited behind the
whole window; it gave 91-92%, 88% and 77-79% in the first three rows. Wi-Fi stations have a queue each. No real Wi-Fi was measured.

## Result

A 4 MB stream fills 95% of a simulated shared channel of 8-50 Mbit/s with a round trip of 2 ms,
89% of 20 Mbit/s with 1% loss, and 81% of it with a round trip of 10 ms (`UdpBenchmark`).
