# Where the time goes at full size

## Question

One machine cannot hold the design-size week, and small maps hide both the loss between districts and the waiting of workers.
So, on 20 workers of 8 cores: how far is the week from the least time that those machines need, do they compute or wait, and for what?
The same run gives the delivery on the map that the routing model is tuned on.

A second question needs 25 more such machines: which values of the routing model's 65 constants deliver most at today's airtime, over 25 full-size maps of four profiles?
A model run takes a minute and has a noise of 0.2 points, so a few cores cannot resolve that.
