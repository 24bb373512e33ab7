# Where the time goes at full size

## Question

One machine cannot hold the design-size week, and small maps hide both the loss between districts and the waiting of workers.
So, on 20 workers of 8 cores: how far is the week from the least time that those machines need, do they compute or wait, and for what?
The same run gives the delivery on the map that the routing model is tuned on.
