/** The page on which a member votes in a meeting. docs/meetings.md describes it as they see it. */
import { ed25519 } from "@noble/curves/ed25519.js";
import { render } from "preact";
import { hasRandomness } from "../client/secret.ts";
import { en } from "../locale/meeting/en.ts";
import { usePoll } from "../ui/poll.ts";
import { Site } from "../ui/site.tsx";
import { TEXTS } from "../ui/text.tsx";
import { Message } from "../vote/screen.tsx";
import { Door } from "./door.tsx";

// A round multiplies the base point about ten times, too few to repay the library's usual table.
ed25519.Point.BASE.precompute(3);

TEXTS.en = { ...TEXTS.en, ...en };

const asMember = () => Promise.resolve({ atFront: false });
/** A meeting has no poll of its own to follow. */
const useNoPoll = () => usePoll();

const page = (
  <Site arrivalBy={asMember} watch={useNoPoll}>
    {(board, link) =>
      hasRandomness() ? (
        <Door board={board} link={link} />
      ) : (
        <Message tone="bad" title="randomTitle" text="randomText" />
      )
    }
  </Site>
);
render(page, document.body.appendChild(document.createElement("div")));
