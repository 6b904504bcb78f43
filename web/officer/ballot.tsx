/** The ballot of a draft, drawn by the voting page's own screens. Nothing that is marked here is stored or sent. */
import { useMemo, useState } from "preact/hooks";
import { chance } from "../client/nodes.ts";
import { Changes } from "../protocol/changes.ts";
import { divide, type Class } from "../protocol/classes.ts";
import { at, generate } from "../protocol/lists.ts";
import { imagesOf, shapeOf, type Manifest } from "../protocol/manifest.ts";
import type { Marks } from "../protocol/marks.ts";
import { rulesOf } from "../protocol/rules.ts";
import { giveImage, useImages } from "../ui/images.tsx";
import { Action, Heading, Icon } from "../ui/parts.tsx";
import { languageName, languages, Own, Text, TextContext, useText } from "../ui/text.tsx";
import { useTask } from "../ui/watch.ts";
import { Wording } from "../ui/wording.tsx";
import { ballotOf, ClassNotices, type Marker, type Sheet } from "../vote/ballot.tsx";
import { ContestScreen } from "../vote/contest.tsx";
import { Marked } from "../vote/marks.tsx";
import type { Place } from "../vote/place.ts";
import type { Ask } from "./api.ts";

const POLL: Sheet["poll"] = { phase: "open", deadline: Infinity, stopped: false, changes: new Changes() };

/** Returns each contest's options in an order in which a member might see them. */
function drawOrders({ manifest, shapes }: Marker["election"]): number[][] {
  return manifest.contests.map(({ shuffle }, i) => {
    const tickets = generate(at(shapes, i).options, (n) => ({ option: n + 1, ticket: shuffle ? chance() : n }));
    return tickets.sort((a, b) => a.ticket - b.ticket).map(({ option }) => option);
  });
}

function Screens({ election, own }: { election: Marker["election"]; own: Class }) {
  const { t } = useText();
  const [marks, mark] = useState<Marks>(() => election.shapes.map(() => []));
  const [place, go] = useState<Place>({ is: "start" });
  const [orders] = useState(() => drawOrders(election));
  const voter: Marker = { election, class: own, marks: () => marks, order: (contest) => at(orders, contest) };
  if (place.is === "contest") {
    const sheet = { vote: { voter, mark }, poll: POLL, go };
    return <ContestScreen key={place.index} {...sheet} position={place.index} changing={false} />;
  }
  const { introduction } = election.manifest;
  const starting = place.is === "start";
  return (
    <div class="stack narrow">
      <Heading key={place.is}>{t(starting ? "startTitle" : "reviewTitle")}</Heading>
      {starting && introduction && (
        <p class="prose">
          <Own text={introduction} />
        </p>
      )}
      <ClassNotices voter={voter} />
      {!starting && (
        <div class="card">
          {ballotOf(voter, POLL).questions.map(({ contest, marked }) => (
            <Marked key={contest.id} contest={contest} marked={marked} />
          ))}
        </div>
      )}
      <Action label={starting ? "start" : "back"} primary={starting} onClick={() => go({ is: "contest", index: 0 })} />
    </div>
  );
}

export function Ballot({
  manifest,
  ask,
  onError,
}: {
  manifest: Manifest;
  ask: Ask;
  onError: (error: unknown) => void;
}) {
  const [language, setLanguage] = useState(manifest.language);
  const [chosen, setChosen] = useState(0);
  const election = useMemo(() => {
    const shapes = manifest.contests.map((contest) => shapeOf(contest, rulesOf(manifest.version)));
    return { manifest, shapes, ...divide(manifest, shapes) };
  }, [manifest]);
  async function fetchImages() {
    for (const hash of imagesOf(manifest))
      giveImage(hash, `data:application/octet-stream;base64,${await ask("image", hash)}`);
  }
  useTask(fetchImages, onError, [manifest]);
  const logo = useImages([manifest.logo]).get(manifest.logo ?? "");
  const text = new Text(language, manifest);
  return (
    <div class="stack">
      <div class="spread">
        <p class="muted">This is the ballot as members will see it. Nothing that you mark here is kept.</p>
        <div class="actions">
          {election.classes.length > 1 && (
            <select aria-label="Class of member" onChange={(event) => setChosen(event.currentTarget.selectedIndex)}>
              {election.classes.map(({ id, title }) => (
                <option key={id}>{title}</option>
              ))}
            </select>
          )}
          <select aria-label="Language" value={language} onChange={(event) => setLanguage(event.currentTarget.value)}>
            {languages(manifest).map((tag) => (
              <option key={tag} value={tag} lang={tag}>
                {languageName(tag)}
              </option>
            ))}
          </select>
        </div>
      </div>
      <TextContext.Provider value={text}>
        <div class="specimen" lang={text.locale} dir={text.dir}>
          <div class="masthead">
            <div class="wrap">
              <p class="brand">
                {logo ? (
                  <span class="logo">
                    <img src={logo} alt="" />
                  </span>
                ) : (
                  <Icon name="ballot" />
                )}
                <Wording />
              </p>
            </div>
          </div>
          <div class="wrap">
            <Screens key={chosen} election={election} own={at(election.classes, chosen)} />
          </div>
        </div>
      </TextContext.Provider>
    </div>
  );
}
