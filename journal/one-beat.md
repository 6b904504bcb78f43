# One beat for the board's clients

The new board was correct, but cost more than the fourth release's, and voters waited longer. An entry waited for three paces in a row, none of which was in step with the others.
A view took eight statuses from each replica to each other, where its votes and checkpoint need three.
