# Members fetch their own codes, and the registrar still listens nowhere

## The problem

A returning officer's trial found that a member needs two mails, and that one who loses them must phone two help desks. Other products mail a code again on request, let members sign in, and send reminders by the clock.
But a registrar holds every name and can derive every code, and until now no stranger could reach it.

## What was built

A registrar may have one public page, which is a process with only the manifest. `roll serve` collects its requests by long polls that the registrar signs.

| choice | why | what lost |
| --- | --- | --- |
| The form answers before the registrar has seen the request. | The answer and its time then cannot depend on the member, with no padding to tune. The registrar takes requests into a backlog of its own, so the page's free room shows nothing either. | A form inside the registrar, which would put the key behind a public port. |
| The registrar redeems the portal's grant itself. | The page then has no client secret, and cannot name a member on its own word. PKCE's verifier is in a cookie, and the state and nonce are hashes of it, so the page keeps no sessions. | A page that checks the token, and asks for any member's code. |
| The code passes through the page in the clear. | Whoever controls the page can begin a sign-in of their own in the member's browser anyway. | Encrypting it to the browser, which costs bytes of the voting page and stops only a passive reader. |
| The manifest names the portal's owner. | My first rule was "some registrar has no portal". A society that owns the portal and is also the mailing registrar passes that, and has both codes. | |
| A list moves no address at a mailing registrar. | A portal lets a thief change the address to which the other code goes. | One more number to type at the import. With thousands of changes in a list, it would be typed unread. |
| The portal is asked for the password each time. | Otherwise the second member of a household is silently signed in as the first. | Single sign-on without a prompt. |
| Only the subject is matched. | Users can edit most other claims. | A claim of the registrar's choice, or a column of subjects. Portals with opaque subjects would need one of those. |
| The schedule is in the manifest. | Every registrar has it, and needs no further message. Its times map to the existing rounds, so a restart needs no new state. | A flag at each registrar, which the officer does not set. |

None of the losing designs was built, since none lost on speed.

## What went wrong

- A typed code would be lost on the way to the portal, since a shared device stores only codes that came in links. So the first screen puts sign-in first, and folds the fields away.
- A browser keeps the first code under one host's origin. A member who came by a spare link must be sent back to it, so the page passes its origin on. The registrar only chooses among that member's own hosts.
- A newcomer who gets a leaver's id got a new code only if the old one had been mailed or printed. A sign-in now counts too.
- My first guard on addresses covered only published slots. A readmitted member's new slot is not yet published, so a repeated import moved their address. It now covers every member once any roll is published.
- A club refused its own election file as edited, since the form's address comes from a card that the comparison did not have. The browser test found it.

## Cost

The voting page grew by 300 to 450 bytes compressed, depending on the build, and makes no new request. That took it to 92,236 bytes, past its limit of 92,000. Building its elements with Preact's `h`, in place of the JSX runtime, saves 369.

`BenchmarkCodePages`, in one run of 4,000 requests on two cores of a busy machine, gave these times for each request. None grows much with the roll, since each is an indexed look-up. No roll of 60 million was tried.

| request | 20,000 members | 500,000 members |
| --- | --- | --- |
| a whole sign-in, with its browser, its portal and its synced record on the same cores | 468 µs | 422 µs |
| finding a member by id | 47 µs | 44 µs |
| finding one by email address | 142 µs | 168 µs |

So two cores sign in about 2,200 members a second, without TLS. A page is one process, since a waiting sign-in is in its memory. A rush of 30,000 a second would need several, which is not built.
