/** The officers' desk, which `hustings desk` serves. The address's fragment says which screen is shown. */
import { render } from "preact";
import { useState } from "preact/hooks";
import { Refusal } from "../officer/api.ts";
import { PAUSE_MS } from "../officer/workshop.tsx";
import { Heading, Icon } from "../ui/parts.tsx";
import { useListeners, useWatch } from "../ui/watch.ts";
import { askDesk, type Overview } from "./api.ts";
import { DraftScreen } from "./draft.tsx";
import { ElectionScreen } from "./election.tsx";
import { OverviewScreen } from "./overview.tsx";
import { Failure, useStep } from "./parts.tsx";
import { PeopleScreen } from "./people.tsx";

/** The credential of a personal link, until the desk has answered it. */
let credential: string | undefined;

function takePlace(): string {
  if (location.hash.startsWith("#key=")) {
    credential = location.hash.slice("#key=".length);
    history.replaceState(null, "", location.pathname);
  }
  return location.hash.slice(1);
}

/** Returns the overview, or why this browser may not have it. */
async function look(): Promise<Overview | Refusal> {
  try {
    if (credential !== undefined) await askDesk("sign-in", credential);
    credential = undefined;
    return await askDesk("overview", null);
  } catch (error) {
    if (error instanceof Refusal && (error.status === 401 || (credential !== undefined && error.status < 500)))
      return error;
    throw error;
  }
}

function Screen({ place, overview }: { place: string; overview: Overview }) {
  const [, kind, id = ""] = /^(draft|election)\/([a-z0-9][a-z0-9.-]*)$/.exec(place) ?? [];
  if (kind === "draft") return <DraftScreen id={id} overview={overview} />;
  return (
    <main class="wrap stack">
      {kind === "election" && <ElectionScreen name={id} overview={overview} />}
      {!kind && (place === "people" ? <PeopleScreen overview={overview} /> : <OverviewScreen overview={overview} />)}
    </main>
  );
}

function Desk() {
  const [visit, setVisit] = useState(() => ({ place: takePlace() }));
  useListeners((signal) => addEventListener("hashchange", () => setVisit({ place: takePlace() }), { signal }), []);
  const { value, error } = useWatch(look, () => PAUSE_MS, [visit]);
  // The last overview stays while another is fetched, and while a draft may hold work that is not saved.
  const [kept] = useState<{ overview?: Overview }>({});
  const refusal = value instanceof Refusal ? value : undefined;
  if (value && !(value instanceof Refusal)) kept.overview = value;
  const overview = refusal && !visit.place.startsWith("draft/") ? undefined : kept.overview;
  const { run, shown } = useStep();
  async function signOut() {
    await askDesk("sign-out", null);
    location.replace(location.pathname);
  }
  return (
    <>
      <header class="masthead">
        <div class="wrap">
          <p class="brand">
            <Icon name="ballot" /> <bdi>{overview?.title ?? "The officers’ desk"}</bdi>
          </p>
          {overview && (
            <nav class="links" aria-label="Desk">
              <a class="link" href="#" aria-current={visit.place === ""}>
                Elections
              </a>
              {overview.secretary && (
                <a class="link" href="#people" aria-current={visit.place === "people"}>
                  People
                </a>
              )}
              <button class="link" onClick={() => run(signOut)}>
                <span>
                  Sign out <bdi>{overview.name}</bdi>
                </span>
              </button>
            </nav>
          )}
        </div>
      </header>
      <section class="wrap alerts" aria-label="Connection">
        <Failure error={error ?? (overview && refusal)} />
        {shown}
      </section>
      {overview && <Screen key={visit.place} place={visit.place} overview={overview} />}
      {!overview && refusal && (
        <main class="wrap stack narrow">
          <Heading>Open your personal link</Heading>
          <p class="lead">
            The secretary gives each officer a link to this desk. It signs you in for twelve hours, and works until it
            is revoked.
          </p>
          {!refusal.message.includes("not signed in") && <Failure error={refusal} />}
        </main>
      )}
    </>
  );
}

render(<Desk />, document.body.appendChild(document.createElement("div")));
