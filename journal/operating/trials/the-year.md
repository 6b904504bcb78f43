# A federation's year on separate machines

## The questions

One machine cannot hold a list of six million beside fifty elections. So on a few machines first: do calls still open quickly when the standing list has six million members?
Then, with a machine for each group: does one charter hold the national election through the loss of a site, with 49 small elections beside it, and then a meeting? And do 60 million members still open, vote and count?
