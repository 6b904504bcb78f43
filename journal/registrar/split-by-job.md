# The registrar, split by job

## The problem

One package had 9,734 lines, and its type `Book` had 264 methods. `State` named both a member's state and an event's kind. One function compared a slot with a slot file, edited the book and reported, all at once.

## The choice

| package | job | made by |
| --- | --- | --- |
| `registrar/event` | an event, its kinds, and what a member's history sums up to | |
| `registrar` | the book: its journal, its view of the board, and its entries there | `Open` |
| `registrar/importing` | lists, slot files and corrections | `importing.New(book)` |
| `registrar/sending` | mail, letters, reminders and bounces | `sending.New(book)` |
| `registrar/postal` | envelopes, keyings and attesting | `postal.New(book)` |
| `registrar/helpdesk` | one member's history, advice and correction | `helpdesk.New(book)` |

The book now has 3,665 lines and 145 methods. `importing/fit.go` classifies a slot in a pure function of plain facts, and the caller acts on the named verdict. No stored format changed.

## The cost

It added 374 lines. The book exports much that was private, its database included, so the compiler no longer keeps other packages from writing past its rules. Interfaces for each job would have hidden that, at the price of a second list of the same methods.

Most tests stay in the package `registrar`, since they cross several jobs on one fixture.
