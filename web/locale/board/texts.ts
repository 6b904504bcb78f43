/** The board page's whole text: the voting page's, and its own. */
import { ar as votingAr } from "../ar.ts";
import { en as votingEn } from "../en.ts";
import { es as votingEs } from "../es.ts";
import { ar as boardAr } from "./ar.ts";
import { en as boardEn } from "./en.ts";
import { es as boardEs } from "./es.ts";

export const en = { ...votingEn, ...boardEn };
export const es = { ...votingEs, ...boardEs };
export const ar = { ...votingAr, ...boardAr };
