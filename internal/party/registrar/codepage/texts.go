package codepage

import "golang.org/x/text/language"

// A wording is all that the page says in one language.
type wording struct {
	Tag, Direction string
	texts          map[string]string
}

var matcher = func() language.Matcher {
	var tags []language.Tag
	for _, w := range wordings {
		tags = append(tags, language.MustParse(w.Tag))
	}
	return language.NewMatcher(tags)
}()

// wordingFor goes by the first of some wishes that it can meet. Each is a tag, or the text of Accept-Language.
func wordingFor(wishes ...string) *wording {
	_, i := language.MatchStrings(matcher, wishes...)
	return &wordings[i]
}

// wordings has the languages of the voting page. All but the English are model-translated, and the Portuguese is Brazilian.
//
//nolint:misspell // It would read French and Portuguese as English.
var wordings = []wording{
	{"en", "ltr", map[string]string{
		"ask_title":         "Get your voting code again",
		"ask_text":          "{registrar} will send you the same code again, in the same way as before. It goes only to the address that they have for you.",
		"label":             "Your membership number or email address",
		"mistyped":          "Type your membership number, or your email address.",
		"send":              "Send my code again",
		"other_help":        "If your address has changed, or someone else may have seen your code, contact {registrar} instead.",
		"taken_title":       "We have your request",
		"taken_text":        "If those details belong to a member who has been sent a code and has not used it, it will be sent again. An email usually takes a few minutes, so look in your spam folder too. A letter takes some days. If nothing comes, ask again later, or contact {registrar}.",
		"busy_title":        "Too many requests",
		"busy_text":         "We could not take your request. Wait a minute, and then try again.",
		"unavailable_title": "This page is not available just now",
		"unavailable_text":  "If voting is still open, try again in a few minutes, or contact {registrar}.",
		"closed_title":      "Voting has closed",
		"closed_text":       "No more voting codes are given out.",
		"unfinished_title":  "Signing in did not finish",
		"unfinished_text":   "Try again in this browser, with cookies allowed. If you cannot sign in, ask {registrar} to send you a code instead.",
		"unlisted_title":    "This account is not on the list of voters",
		"unlisted_text":     "Check that you signed in with your own account. If you should have a vote, contact {registrar}.",
		"unready_title":     "Your voting code is not ready yet",
		"unready_text":      "Try again later. If voting closes soon, contact {registrar}.",
		"retry":             "Try again",
	}},
	{"es", "ltr", map[string]string{
		"ask_title":         "Reciba de nuevo su código de votación",
		"ask_text":          "{registrar} le enviará otra vez el mismo código, por el mismo medio que antes. Solo se envía a la dirección que tiene de usted.",
		"label":             "Su número de miembro o su correo electrónico",
		"mistyped":          "Escriba su número de miembro o su correo electrónico.",
		"send":              "Enviar mi código otra vez",
		"other_help":        "Si su dirección ha cambiado, o si otra persona puede haber visto su código, póngase en contacto con {registrar}.",
		"taken_title":       "Hemos recibido su solicitud",
		"taken_text":        "Si esos datos son de un miembro al que se envió un código y aún no lo ha usado, se le enviará otra vez. Un correo suele tardar unos minutos; mire también en la carpeta de correo no deseado. Una carta tarda unos días. Si no llega nada, pídalo de nuevo más tarde o póngase en contacto con {registrar}.",
		"busy_title":        "Demasiadas solicitudes",
		"busy_text":         "No hemos podido atender su solicitud. Espere un minuto y vuelva a intentarlo.",
		"unavailable_title": "Esta página no está disponible ahora",
		"unavailable_text":  "Si la votación sigue abierta, vuelva a intentarlo en unos minutos o póngase en contacto con {registrar}.",
		"closed_title":      "La votación se ha cerrado",
		"closed_text":       "Ya no se entregan códigos de votación.",
		"unfinished_title":  "No se completó el inicio de sesión",
		"unfinished_text":   "Vuelva a intentarlo en este navegador, con las cookies permitidas. Si no puede iniciar sesión, pida a {registrar} que le envíe un código.",
		"unlisted_title":    "Esta cuenta no está en la lista de votantes",
		"unlisted_text":     "Compruebe que inició sesión con su propia cuenta. Si tiene derecho a votar, póngase en contacto con {registrar}.",
		"unready_title":     "Su código de votación aún no está listo",
		"unready_text":      "Vuelva a intentarlo más tarde. Si la votación se cierra pronto, póngase en contacto con {registrar}.",
		"retry":             "Volver a intentarlo",
	}},
	{"ar", "rtl", map[string]string{
		"ask_title":         "احصل على رمز التصويت مرة أخرى",
		"ask_text":          "سيصلك الرمز نفسه من {registrar} مرة أخرى بالطريقة السابقة نفسها، ولن يُرسَل إلا إلى عنوانك المسجَّل.",
		"label":             "رقم عضويتك أو بريدك الإلكتروني",
		"mistyped":          "اكتب رقم عضويتك أو بريدك الإلكتروني.",
		"send":              "أرسلوا رمزي مرة أخرى",
		"other_help":        "إذا تغيّر عنوانك، أو كان غيرك قد رأى رمزك، فتواصل مع {registrar} بدلًا من ذلك.",
		"taken_title":       "استلمنا طلبك",
		"taken_text":        "إذا كانت هذه البيانات لعضو أُرسل إليه رمز ولم يستخدمه، فسيُرسَل إليه مرة أخرى. تصل الرسالة الإلكترونية عادةً خلال دقائق، فانظر في مجلد الرسائل غير المرغوب فيها أيضًا. أما الخطاب فيستغرق بضعة أيام. إن لم يصلك شيء فاطلبه لاحقًا، أو تواصل مع {registrar}.",
		"busy_title":        "الطلبات كثيرة جدًا",
		"busy_text":         "لم نتمكّن من استلام طلبك. انتظر دقيقة ثم حاول مرة أخرى.",
		"unavailable_title": "هذه الصفحة غير متاحة الآن",
		"unavailable_text":  "إذا كان التصويت ما زال مفتوحًا فحاول بعد بضع دقائق، أو تواصل مع {registrar}.",
		"closed_title":      "انتهى التصويت",
		"closed_text":       "لم تعد رموز التصويت تُعطى.",
		"unfinished_title":  "لم يكتمل تسجيل الدخول",
		"unfinished_text":   "حاول مرة أخرى في هذا المتصفح مع السماح بملفات تعريف الارتباط. إن لم تستطع تسجيل الدخول فاطلب من {registrar} إرسال رمز إليك.",
		"unlisted_title":    "هذا الحساب ليس في قائمة الناخبين",
		"unlisted_text":     "تأكّد من أنك سجّلت الدخول بحسابك أنت. إذا كان يحقّ لك التصويت فتواصل مع {registrar}.",
		"unready_title":     "رمز التصويت الخاص بك ليس جاهزًا بعد",
		"unready_text":      "حاول لاحقًا. إذا كان التصويت سينتهي قريبًا فتواصل مع {registrar}.",
		"retry":             "حاول مرة أخرى",
	}},
	{"fr", "ltr", map[string]string{
		"ask_title":         "Recevoir de nouveau votre code de vote",
		"ask_text":          "{registrar} vous renverra le même code, par le même moyen qu’avant. Il ne part qu’à l’adresse enregistrée pour vous.",
		"label":             "Votre numéro de membre ou votre adresse e-mail",
		"mistyped":          "Tapez votre numéro de membre ou votre adresse e-mail.",
		"send":              "Renvoyer mon code",
		"other_help":        "Si votre adresse a changé, ou si quelqu’un a pu voir votre code, contactez plutôt {registrar}.",
		"taken_title":       "Nous avons reçu votre demande",
		"taken_text":        "Si ces informations sont celles d’un membre à qui un code a été envoyé et qui ne l’a pas utilisé, ce code sera renvoyé. Un e-mail prend en général quelques minutes ; regardez aussi dans vos courriers indésirables. Une lettre prend quelques jours. Si rien n’arrive, redemandez plus tard, ou contactez {registrar}.",
		"busy_title":        "Trop de demandes",
		"busy_text":         "Nous n’avons pas pu prendre votre demande. Attendez une minute, puis réessayez.",
		"unavailable_title": "Cette page n’est pas disponible pour le moment",
		"unavailable_text":  "Si le vote est encore ouvert, réessayez dans quelques minutes, ou contactez {registrar}.",
		"closed_title":      "Le vote est clos",
		"closed_text":       "Plus aucun code de vote n’est délivré.",
		"unfinished_title":  "La connexion n’a pas abouti",
		"unfinished_text":   "Réessayez dans ce navigateur, en autorisant les cookies. Si vous ne pouvez pas vous connecter, demandez plutôt à {registrar} de vous envoyer un code.",
		"unlisted_title":    "Ce compte n’est pas sur la liste électorale",
		"unlisted_text":     "Vérifiez que vous avez utilisé votre propre compte. Si vous devriez pouvoir voter, contactez {registrar}.",
		"unready_title":     "Votre code de vote n’est pas encore prêt",
		"unready_text":      "Réessayez plus tard. Si le vote se termine bientôt, contactez {registrar}.",
		"retry":             "Réessayer",
	}},
	{"de", "ltr", map[string]string{
		"ask_title":         "Wahlcode noch einmal erhalten",
		"ask_text":          "{registrar} schickt Ihnen denselben Code noch einmal, auf demselben Weg wie zuvor. Er geht nur an die Adresse, die dort für Sie hinterlegt ist.",
		"label":             "Ihre Mitgliedsnummer oder E-Mail-Adresse",
		"mistyped":          "Geben Sie Ihre Mitgliedsnummer oder Ihre E-Mail-Adresse ein.",
		"send":              "Meinen Code noch einmal senden",
		"other_help":        "Wenn sich Ihre Adresse geändert hat oder jemand Ihren Code gesehen haben könnte, wenden Sie sich stattdessen an {registrar}.",
		"taken_title":       "Wir haben Ihre Anfrage erhalten",
		"taken_text":        "Wenn diese Angaben zu einem Mitglied gehören, dem ein Code geschickt wurde und das ihn nicht benutzt hat, wird er noch einmal verschickt. Eine E-Mail braucht meist einige Minuten. Sehen Sie auch im Spam-Ordner nach. Ein Brief braucht einige Tage. Wenn nichts kommt, fragen Sie später erneut an, oder wenden Sie sich an {registrar}.",
		"busy_title":        "Zu viele Anfragen",
		"busy_text":         "Wir konnten Ihre Anfrage nicht annehmen. Warten Sie eine Minute, und versuchen Sie es dann erneut.",
		"unavailable_title": "Diese Seite ist gerade nicht verfügbar",
		"unavailable_text":  "Wenn die Abstimmung noch läuft, versuchen Sie es in einigen Minuten erneut, oder wenden Sie sich an {registrar}.",
		"closed_title":      "Die Abstimmung ist beendet",
		"closed_text":       "Es werden keine Wahlcodes mehr ausgegeben.",
		"unfinished_title":  "Die Anmeldung wurde nicht abgeschlossen",
		"unfinished_text":   "Versuchen Sie es in diesem Browser erneut, und erlauben Sie Cookies. Wenn Sie sich nicht anmelden können, bitten Sie {registrar}, Ihnen stattdessen einen Code zu schicken.",
		"unlisted_title":    "Dieses Konto steht nicht im Wählerverzeichnis",
		"unlisted_text":     "Prüfen Sie, ob Sie sich mit Ihrem eigenen Konto angemeldet haben. Wenn Sie stimmberechtigt sind, wenden Sie sich an {registrar}.",
		"unready_title":     "Ihr Wahlcode ist noch nicht bereit",
		"unready_text":      "Versuchen Sie es später erneut. Wenn die Abstimmung bald endet, wenden Sie sich an {registrar}.",
		"retry":             "Erneut versuchen",
	}},
	{"pt", "ltr", map[string]string{
		"ask_title":         "Receba de novo seu código de votação",
		"ask_text":          "{registrar} enviará de novo o mesmo código, pelo mesmo meio de antes. Ele só vai para o endereço que consta no seu cadastro.",
		"label":             "Seu número de membro ou seu e-mail",
		"mistyped":          "Digite seu número de membro ou seu e-mail.",
		"send":              "Enviar meu código de novo",
		"other_help":        "Se o seu endereço mudou, ou se alguém pode ter visto o seu código, fale com {registrar} em vez disso.",
		"taken_title":       "Recebemos o seu pedido",
		"taken_text":        "Se esses dados forem de um membro a quem foi enviado um código e que ainda não o usou, ele será enviado de novo. Um e-mail costuma levar alguns minutos; olhe também a pasta de spam. Uma carta leva alguns dias. Se nada chegar, peça de novo mais tarde ou fale com {registrar}.",
		"busy_title":        "Pedidos demais",
		"busy_text":         "Não conseguimos receber o seu pedido. Espere um minuto e tente de novo.",
		"unavailable_title": "Esta página não está disponível no momento",
		"unavailable_text":  "Se a votação ainda estiver aberta, tente de novo em alguns minutos ou fale com {registrar}.",
		"closed_title":      "A votação se encerrou",
		"closed_text":       "Não são mais entregues códigos de votação.",
		"unfinished_title":  "A entrada na conta não foi concluída",
		"unfinished_text":   "Tente de novo neste navegador, com os cookies permitidos. Se não conseguir entrar, peça a {registrar} que envie um código a você.",
		"unlisted_title":    "Esta conta não está na lista de votantes",
		"unlisted_text":     "Confira se você entrou com a sua própria conta. Se você tem direito a voto, fale com {registrar}.",
		"unready_title":     "Seu código de votação ainda não está pronto",
		"unready_text":      "Tente de novo mais tarde. Se a votação estiver perto de se encerrar, fale com {registrar}.",
		"retry":             "Tentar de novo",
	}},
}
