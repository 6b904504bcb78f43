/** The page on which a member votes in a meeting. docs/meetings.md describes it as they see it. */
import { en } from "../locale/meeting/en.ts";
import { TEXTS } from "../ui/text.tsx";

TEXTS.en = { ...TEXTS.en, ...en };
