# Where the time goes

## Question

Test day has never run as it is specified: 1,000 machines of one core, each with 200 viewers and three seeders. On those machines, how far is 0.4.0 from what the hardware allows, which
process or queue has the time, and why are the last machines last? One machine cannot answer that, because most of the cost was the network between machines, and it grew with their number.

A second question came from the runs: 0.3 cores belonged to no process that was sampled, also under the bare load, but only with many machines. Whose are they? The bare load alone, on the fewest
machines that show it, answers that.
