/** The frame of the pages that anyone may open: it reads the link, finds the election, and sets the language. */
import type { ComponentChildren } from "preact";
import { useLayoutEffect, useMemo, useState } from "preact/hooks";
import type { Arrival, Board } from "../client/board.ts";
import { publicFragment, type Link } from "../client/link.ts";
import { AWAY_MS, chosenLanguage } from "../client/memory.ts";
import { keepForReload, takeCarried, takeLink } from "../client/reload.ts";
import { HOME, rank } from "../client/route.ts";
import { onAbsence } from "../client/tabs.ts";
import { hex } from "../protocol/bytes.ts";
import { spell } from "../protocol/code.ts";
import { explain, find, FindElection } from "./find.tsx";
import { fetchImages, useImages } from "./images.tsx";
import { useLanguage, useWordless } from "./languages.ts";
import { Busy, Code, Disclosure, Fact, Icon } from "./parts.tsx";
import { usePoll, type LivePoll } from "./poll.ts";
import { guardTaps, watchTaps } from "./taps.ts";
import { chooseLanguage, languageName, languages, Text, TextContext, useText, type Key } from "./text.tsx";
import { useListeners, useTask } from "./watch.ts";
import { Wording } from "./wording.tsx";

/** Returns a link to a page, for the same election and language. It stays on this host if it can. */
export function usePageLink(board: Board, to: "/" | "/board"): string {
  const role = to === "/" ? "issuer" : "board";
  const nodes = [...board.urls(role, to === "/" || board.fronted).values()]
    .map((url) => `${url}/`)
    .sort((a, b) => rank(a) - rank(b));
  const hosts = (to === "/" && board.election.manifest.page_addresses) || nodes;
  const host = hosts.find((url) => HOME.includes(url)) ?? hosts[0];
  const fragment = publicFragment({ election: hex(board.election.id), boards: [], language: useText().language });
  return `${host ?? ""}${to === "/board" ? "board" : ""}${fragment}`;
}

function About({ board: { election } }: { board: Board }) {
  return (
    <>
      <dl class="facts">
        <Fact label="fingerprint" wide>
          <Code>{spell(election.id)}</Code>
        </Fact>
      </dl>
      <Disclosure title="about">
        <dl class="facts">
          <Fact label="pageHash" wide>
            <Code>{election.manifest.page}</Code>
          </Fact>
        </dl>
      </Disclosure>
    </>
  );
}

/** A logo that needs more room than was kept for it may push the page down. */
function guardIfWide({ currentTarget: logo }: { currentTarget: HTMLImageElement }) {
  if (logo.naturalWidth > logo.naturalHeight) guardTaps();
}

interface SiteProps {
  /** Only the voting page has this. */
  arrivalBy?: (link: Link, signal: AbortSignal) => Promise<Arrival>;
  /** The hook that follows the poll. */
  watch?: typeof usePoll;
  /** `link` is a new object each time that a link is opened. */
  children: (board: Board, link: Link, live: LivePoll) => ComponentChildren;
}

export function Site({ arrivalBy, watch = usePoll, children }: SiteProps) {
  const [link, setLink] = useState(takeLink);
  const [found, setFound] = useState<{ board?: Board; problem?: Key }>();
  const [tries, setTries] = useState(0);
  const [chosen, setChosen] = useState(() => chosenLanguage.read());
  const board = found?.board;
  useTask(
    async (signal) => {
      setFound(undefined);
      const arrival = await arrivalBy?.(link, signal);
      setFound({ board: await find(link, arrival, () => setFound({}), signal) });
    },
    (error) => setFound({ problem: explain(error) }),
    [link.election, link.boards.join(), tries],
  );
  function retry(next: Link) {
    history.replaceState(null, "", publicFragment(next));
    setLink(next);
    setTries(tries + 1);
  }
  function choose(language: string) {
    chosenLanguage.write([language, link.language]);
    setChosen([language, link.language]);
  }

  const manifest = board?.election.manifest;
  const live = watch(board);
  const { poll } = live;
  useListeners(watchTaps, []);
  useListeners(() => board && poll && fetchImages(board, [manifest?.logo]), [board, !poll]);
  const logo = useImages([manifest?.logo]).get(manifest?.logo ?? "");
  const offered = languages(manifest);
  // A link in a language that the reader has not turned down may be the next member's, and comes first.
  const [choice = "", declined] = chosen;
  const language = chooseLanguage(
    [link.language === declined ? "" : link.language, choice, link.language, ...navigator.languages],
    offered,
  );
  const replicas = board ? [...board.urls(board.asked).values()] : [];
  const spoken = useLanguage(language, replicas);
  const text = useMemo(() => new Text(language, manifest, poll?.changes), [language, spoken, manifest, poll]);
  useLayoutEffect(() => {
    Object.assign(document.documentElement, { lang: text.locale, dir: text.dir });
  }, [text]);
  const wordless = useWordless(language, replicas, !!found);
  useListeners(
    (signal) => {
      addEventListener("hashchange", () => setLink(takeLink()), { signal });
      // Once the election is found, the page that is shown decides which codes outlast a reload.
      if (board && !wordless) return;
      addEventListener("pagehide", () => keepForReload(link, link.codes, takeCarried()), { signal });
      onAbsence(AWAY_MS, takeCarried, signal);
    },
    [board, link, wordless],
  );

  if (wordless) return <main class="wrap busy" aria-busy />;
  return (
    <TextContext.Provider value={text}>
      <header class="masthead">
        <div class="wrap">
          <p class="brand">
            {manifest?.logo ? (
              <span class="logo">{logo && <img src={logo} alt="" onLoad={guardIfWide} />}</span>
            ) : (
              <Icon name="ballot" />
            )}
            {manifest ? <Wording /> : "Hustings"}
          </p>
          <select
            aria-label={text.t("language")}
            value={language}
            onChange={(event) => choose(event.currentTarget.value)}
          >
            {offered.map((tag) => (
              <option key={tag} value={tag} lang={tag}>
                {languageName(tag)}
              </option>
            ))}
          </select>
        </div>
      </header>
      <main class="wrap">
        {board ? (
          children(board, link, live)
        ) : found ? (
          <FindElection link={link} problem={found.problem} onFind={retry} />
        ) : (
          <div class="stack narrow">
            <h1 class="unseen">{text.t("findTitle")}</h1>
            <Busy label="loading" />
          </div>
        )}
      </main>
      <footer>
        <div class="wrap">
          {board && <About board={board} />}
          <p>{text.t("poweredBy")}</p>
          {text.locale !== "en" && <p>{text.t("translated")}</p>}
        </div>
      </footer>
    </TextContext.Provider>
  );
}
