/** The voting page. docs/voter.md describes it as a member sees it. */
import { ed25519 } from "@noble/curves/ed25519.js";
import { render } from "preact";
import { carryCheckCode } from "../client/keptcheck.ts";
import { hasRandomness } from "../client/secret.ts";
import { useLanguage } from "../ui/languages.ts";
import { Site } from "../ui/site.tsx";
import { chooseLanguage, languages, Text, TextContext } from "../ui/text.tsx";
import { arrivalBy } from "./arrival.ts";
import { Lobby } from "./lobby.tsx";
import { Message } from "./screen.tsx";

// A vote multiplies the base point about ten times, too few to repay the library's usual table.
ed25519.Point.BASE.precompute(3);

function NoRandomness() {
  const language = chooseLanguage(navigator.languages, languages());
  useLanguage(language, []);
  const text = new Text(language);
  Object.assign(document.documentElement, { lang: text.locale, dir: text.dir });
  return (
    <TextContext.Provider value={text}>
      <main class="wrap">
        <Message tone="bad" title="randomTitle" text="randomText" />
      </main>
    </TextContext.Provider>
  );
}

carryCheckCode();

const page = hasRandomness() ? (
  <Site arrivalBy={arrivalBy}>{(board, link, live) => <Lobby board={board} link={link} live={live} />}</Site>
) : (
  <NoRandomness />
);
render(page, document.body.appendChild(document.createElement("div")));
