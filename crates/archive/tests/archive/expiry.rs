//! A loss at the archive's old end is told from expiry.

use std::time::Duration;

use ledgerline_archive::Error;

use crate::model::run;

#[test]
fn no_layer_can_go_unreported_if_that_shortens_the_window() {
    for (retention, has_expired) in [(3600, false), (12, true)] {
        run(0, None, async |model| {
            model.settings.retention = Duration::from_secs(retention);
            for _ in 0..6 {
                model.rounds(1).await;
                model.merge(1).await;
                model.write_bases().await;
                model.host.sleep(Duration::from_secs(20)).await;
                model.collect().await;
            }
            model.check([model.batch]).await;
            assert_eq!(model.count("-ba-") < 12, has_expired);
            let catalog = async || model.archive().await.catalog().await.unwrap();
            let windows = catalog().await.windows().await;
            let sound = model.bucket.with_objects(|all| all.clone());
            for name in sound.keys().filter(|name| name.contains("/layers/")) {
                model.bucket.with_objects(|all| all.remove(name));
                let catalog = catalog().await;
                let errors = catalog.verify(&|_, _| {}).await;
                let is_reported = matches!(errors.first(), Some(Error::Missing(_)));
                assert!(is_reported || catalog.windows().await == windows, "{name}");
                model.bucket.with_objects(|all| all.clone_from(&sound));
            }
        });
    }
}
