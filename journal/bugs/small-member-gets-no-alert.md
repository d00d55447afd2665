# Bug: small-member-gets-no-alert

**Found by** an independent tester (a model), testing the operations.

**Symptom.** At one payment per 30 s, neither an empty account nor an outdated token fired an alert.

**Cause.** The rules needed 3 or 10 failures per minute.

**Fix.** Rejections also alert if they are most of the outcomes of 90 s, whatever their number. A token alerts from its second refusal within 15 minutes. Refused requests alert from the second within 5 minutes in which no transfer has an outcome. Expiries alert also if they precede the first scrape.

**Cost.** One rejection at an idle member alerts. One refused token still does not, so below one request per minute that alert takes longer than 2 minutes.

**Tests.** two cases in `packaging/prometheus/alerts_test.yml`.
