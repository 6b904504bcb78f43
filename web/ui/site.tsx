/** The frame of both pages: it reads the link, finds the election, and sets the language. */
import type { ComponentChildren } from "preact";
import { useLayoutEffect, useMemo, useState } from "preact/hooks";
import { Board, WrongElection } from "../client/board.ts";
import { publicFragment, readIdentity, readLink, readUrl, type Link } from "../client/link.ts";
import { knownReplicas } from "../client/memory.ts";
import { hex } from "../protocol/bytes.ts";
import { spell, SpellingError } from "../protocol/code.ts";
import { Busy, Code, Disclosure, Fact, Field, Form, Heading, Icon, Notice, useTask } from "./parts.tsx";
import { chooseLanguage, languageName, languages, Own, Text, TextContext, useText, type Key } from "./text.tsx";

/** Reads the address bar, and takes any codes out of it. */
function takeLink(): Link {
  const link = readLink(location.hash);
  if (link.codes.length > 0) history.replaceState(null, "", publicFragment(link));
  return link;
}

function find({ election, boards }: Link, signal: AbortSignal): Promise<Board> {
  // Only the server that sent the page may name the election by itself, since the reader trusts it already.
  const identity = election || boards.length > 0 ? readIdentity(election) : new Uint8Array();
  const given = (boards.length > 0 ? boards : [new URL(".", location.href).href]).flatMap((url) => readUrl(url) ?? []);
  return Board.find(given, identity, signal).catch((error: unknown) => {
    const others = knownReplicas(identity).read();
    if (others.length === 0) throw error;
    return Board.find(others, identity, signal);
  });
}

function explain(error: unknown, { election, boards }: Link): Key | undefined {
  if (error instanceof WrongElection) return error.insecure ? "findInsecure" : "findWrong";
  if (!election) return undefined;
  if (error instanceof SpellingError) return "findBadFingerprint";
  return boards.length > 0 || location.protocol !== "file:" ? "findUnreachable" : undefined;
}

function FindElection({ link, problem, onFind }: { link: Link; problem?: Key; onFind: (link: Link) => void }) {
  const { t } = useText();
  const [board, setBoard] = useState(link.boards[0] ?? (link.election && readUrl(location.origin + "/")) ?? "");
  const [election, setElection] = useState(link.election);
  const [errors, setErrors] = useState<{ board?: Key; election?: Key }>({});
  function submit() {
    const url = readUrl(board);
    try {
      readIdentity(election);
      if (url) onFind({ ...link, election: election.trim(), boards: [url] });
      else setErrors({ board: "findBadBoard" });
    } catch {
      setErrors({ board: url ? undefined : "findBadBoard", election: "findBadFingerprint" });
    }
  }
  return (
    <div class="stack narrow">
      <Heading>{t("findTitle")}</Heading>
      {problem && <Notice tone="bad">{t(problem)}</Notice>}
      <div class="card">
        <p>{t("findHelp")}</p>
        <Form onSubmit={submit}>
          <Field label={t("findBoard")} value={board} onInput={setBoard} error={errors.board} />
          <Field label={t("fingerprint")} value={election} onInput={setElection} error={errors.election} />
          <div class="actions">
            <button class="button primary">{t("continue")}</button>
          </div>
        </Form>
      </div>
    </div>
  );
}

/** Returns a link to one of a replica's pages, for the same election and language. */
export function usePageLink(board: Board, path: "/" | "/board"): string {
  const urls = [...board.urls("board").values()];
  const fragment = publicFragment({ election: hex(board.election.id), boards: [], language: useText().language });
  return `${urls.find((url) => url === location.origin) ?? urls[0] ?? ""}${path}${fragment}`;
}

function About({ board: { election } }: { board: Board }) {
  return (
    <Disclosure title="about">
      <dl class="facts">
        <Fact label="fingerprint" wide>
          <Code>{spell(election.id)}</Code>
        </Fact>
        <Fact label="pageHash" wide>
          <Code>{election.manifest.page}</Code>
        </Fact>
      </dl>
    </Disclosure>
  );
}

interface SiteProps {
  /** `codes` holds those of the link, and is a new array each time that a link is opened. */
  children: (board: Board, codes: readonly string[]) => ComponentChildren;
}

export function Site({ children }: SiteProps) {
  const [link, setLink] = useState(takeLink);
  const [found, setFound] = useState<{ board?: Board; problem?: Key }>();
  const [tries, setTries] = useState(0);
  useLayoutEffect(() => addEventListener("hashchange", () => setLink(takeLink())), []);
  useTask(
    async (signal) => {
      setFound(undefined);
      const board = await find(link, signal);
      knownReplicas(board.election.id).write([...board.urls("board").values()]);
      setFound({ board });
    },
    (error) => setFound({ problem: explain(error, link) }),
    [link.election, link.boards.join(), tries],
  );
  function change(next: Link) {
    history.replaceState(null, "", publicFragment(next));
    setLink(next);
  }
  function retry(next: Link) {
    change(next);
    setTries(tries + 1);
  }

  const board = found?.board;
  const manifest = board?.election.manifest;
  const offered = languages(manifest);
  const language = chooseLanguage([link.language, ...navigator.languages], offered);
  const text = useMemo(() => new Text(language, manifest), [language, manifest]);
  useLayoutEffect(() => {
    Object.assign(document.documentElement, { lang: text.locale, dir: text.dir });
  }, [text]);

  return (
    <TextContext.Provider value={text}>
      <header class="masthead">
        <div class="wrap">
          <p class="brand">
            <Icon name="ballot" />
            {manifest ? <Own text={manifest.title} /> : "Hustings"}
          </p>
          <select
            aria-label={text.t("language")}
            value={language}
            onChange={(event) => change({ ...link, language: event.currentTarget.value })}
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
          children(board, link.codes)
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
        </div>
      </footer>
    </TextContext.Provider>
  );
}
