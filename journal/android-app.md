# The app's shell and its tests

**Problem.** Build an app with no SDK, emulator or phone, and keep it from becoming a second implementation of the daemon.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Hosting | The daemon's `EventLoop`, `StoredNode`, UDP link and API handlers, from `host` | A `Handler` loop would repeat their failure handling. The loop's timer stops in sleep, so `SleepController` adds a wake lock and an alarm. |
| The page's requests | A JavaScript interface | Any app on the phone can reach a loopback port. |
| Store key | Wrapped by a Keystore key that each rotation replaces | Argon2 protects nothing when the secret is random. A key bound to the screen lock would stop the node in a pocket. |
| Lock | The phone's own credential | A PIN of the app's own has no attempt limit in hardware. |
| Position at rest | Repeat the last fix until the motion sensor fires | `Node.setStationary` is durable, so it would outlive a process that died before the phone moved. |
| Camera | The deprecated `android.hardware.Camera` | CameraX needs AndroidX, and Camera2 needs several times the code for the same luminance plane. |
| Checking the API level | On the APK's dex, after R8 | A check of our classes misses the libraries, and rejects calls that R8 backports. |

`AppDeliveryTest` kills a process by making its clock throw an `Error`, so that nothing is committed or closed. Copying the files instead would look like a restore.

**A large store.** An encrypted store of 900,000 small cache copies (97 MB) opened in 3.9-4.2 s and then held 35 MB of heap, on a busy x86-64 server with the C1 compiler and
`-Xmx192m`. Its backup was 23 KB. A phone will be several times slower, but pays this only when the process starts, off the main thread.
